"""`pg_dump` leaves out the rights on an extension's functions, so a revoked one is everybody's again."""
from _copies import by_backup, by_dump, difference
from _nodes import CONTROL
from harness import verdict

SCHEMA = ["CREATE EXTENSION pgcrypto", "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC"]
verdict(difference(by_backup if CONTROL else by_dump, SCHEMA, "SET ROLE guest; SELECT digest('a', 'md5')"))
