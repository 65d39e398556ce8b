\ir ../indexed/check.sql
