class RankAuthors < ActiveRecord::Migration[6.1]
  disable_ddl_transaction!

  def change
    rename_column :authors, :level, :rank
    change_column_default :authors, :rank, from: -1, to: 3
    add_index :authors, :rank, algorithm: :concurrently
    add_check_constraint :authors, "rank >= 0", name: "ranked"
  end
end
