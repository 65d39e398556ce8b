SELECT create_reference_table('items');
