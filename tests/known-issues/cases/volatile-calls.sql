-- How often a volatile function is called. See journal/bugs/clients-calls-made-more-or-less-often.md.

-- case a-draw-beside-a-set-leaves-no-gap
CREATE SEQUENCE s
SELECT nextval('s'), generate_series(1, 2)
SELECT nextval('s')

-- case a-cursor-draws-early-for-a-conditional-subquery
CREATE SEQUENCE s
BEGIN
DECLARE c CURSOR FOR SELECT CASE WHEN n > 1 THEN (SELECT nextval('s')) END FROM generate_series(1, 3) n
FETCH c
SELECT nextval('s')
FETCH c
