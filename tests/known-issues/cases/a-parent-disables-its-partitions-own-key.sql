-- A table's foreign keys are all on or all off.

-- case a-parents-disable-reaches-a-partitions-own-foreign-key
CREATE TABLE zones (id int PRIMARY KEY); CREATE TABLE taps (zone int REFERENCES zones, exit int) PARTITION BY LIST (zone)
CREATE TABLE all_taps PARTITION OF taps (exit REFERENCES zones) DEFAULT
ALTER TABLE taps DISABLE TRIGGER ALL
INSERT INTO taps VALUES (1, NULL)
INSERT INTO taps VALUES (1, 1)
