databaseChangeLog:
  - changeSet:
      id: library
      author: tests
      changes:
        - createTable:
            tableName: authors
            columns:
              - column: { name: id, type: bigint, autoIncrement: true, constraints: { primaryKey: true } }
              - column: { name: name, type: varchar(40), constraints: { unique: true } }
        - createTable:
            tableName: books
            columns:
              - column: { name: author, type: bigint, constraints: { references: authors(id), foreignKeyName: by } }
              - column: { name: added, type: timestamp, defaultValueComputed: now() }
        - createSequence: { sequenceName: numbers }
        - createView: { viewName: names, selectQuery: SELECT name FROM authors }
  - changeSet:
      id: index
      author: tests
      preConditions: [{ foreignKeyConstraintExists: { foreignKeyName: by, foreignKeyTableName: books } }]
      changes: [{ createIndex: { indexName: by_author, tableName: books, columns: [{ column: { name: author } }] } }]
