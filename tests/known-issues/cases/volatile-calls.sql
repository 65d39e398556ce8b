-- How often a volatile function is called. See journal/bugs/clients-calls-made-more-or-less-often.md.

-- case a-draw-beside-a-set-leaves-no-gap
CREATE SEQUENCE s
SELECT nextval('s'), generate_series(1, 2)
SELECT nextval('s')
