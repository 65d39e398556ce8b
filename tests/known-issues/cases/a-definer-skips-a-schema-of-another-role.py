"""A superuser's SECURITY DEFINER function with no SET search_path skips a schema that a lesser role owns, and silently uses public's table.

PostgreSQL follows the caller's path. This is the price of security-1's fix (following it would let that role become a superuser).
"""
from harness import *

with Cluster(1) as cluster:
    got = must(cluster.connect(), "CREATE ROLE t", "CREATE SCHEMA t AUTHORIZATION t", "CREATE TABLE t.w AS SELECT 1 a",
               "CREATE TABLE w AS SELECT 2 a", "CREATE FUNCTION f() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT a FROM w'",
               "SET search_path = t, public", "SELECT f()")
verdict(got != [("1",)] and f"it read public's table: {got}")
