# A stored search path led expiry to a lesser role's table

## How it showed
A superuser's database had the path `books, public`, and `books` was another role's. That role made `books.totals`, with a default that called a function. A superuser's trigger then wrote there and not to `public.totals`, so the sweep ran that call as a superuser. No release had this.

## Cause
Sweeps [had begun to use the stored path](expiry-ignores-stored-settings.md), and trusted whatever it led to.

## Fix
A sweep's path is guarded as a `SECURITY DEFINER` function's caller's is. A name that only the stored path leads to a lesser role's object fails the row with `42501`.

## Test
`a_lesser_role_gains_nothing_by_a_schema_on_a_sweeps_path`, in `server/tests/expiry.rs`. It fails without the fix.

## Cost
A trigger that means such an object must qualify its name, or have a `SET search_path` clause, as in 0.2.

## A definer's trigger
A superuser's `SECURITY DEFINER` trigger on a lesser role's table still reached `books.totals`, since a path that a superuser has stored counted as that function's own.
In a sweep it now gets `42501` if a lesser role's object hides one that the default path would find. One that hides nothing is still found, and a client's `DELETE` goes where it does in PostgreSQL.
`a_lesser_role_gains_nothing_by_a_schema_on_the_path_of_a_sweeps_definer`, in the same file, fails without that.
