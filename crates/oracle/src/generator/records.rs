//! Random functions over a PL/pgSQL `record`. Its columns vary with the path that a call takes, and
//! may share a name. It is assigned to by field, and used whole.

use fastrand::Rng;

use super::Statement;
use super::grammar::derive;

const PROGRAMS: usize = 25;

const SCHEMA: &str = "CREATE TABLE fares (id int PRIMARY KEY, cents bigint, memo text);
    CREATE TABLE fees (id int PRIMARY KEY, cents bigint, rate numeric);
    CREATE TABLE kept (id int, was jsonb);
    INSERT INTO fares VALUES (1, 300, 'bus'), (2, 275, NULL), (3, NULL, 'tram');
    INSERT INTO fees VALUES (1, 15, 1.5), (2, NULL, 2.25), (3, 40, NULL)";

pub fn records(seed: u64) -> Vec<Statement> {
    let rng = &mut Rng::with_seed(seed);
    let write = |sql: String| Statement { sql, writes: true, ..Statement::default() };
    let mut all = vec![write(SCHEMA.into())];
    for _ in 0..PROGRAMS {
        let steps = derive(include_str!("records.txt"), "steps", rng, |_, _| None);
        for k in 1..=4 {
            // PostgreSQL fails a later call whose fields have other types than it has planned for.
            all.push(write(format!(
                "CREATE OR REPLACE FUNCTION program(k int) RETURNS text LANGUAGE plpgsql
                AS $$ DECLARE r record; q record; seen text; BEGIN {steps}; RETURN seen; END $$"
            )));
            all.push(write(format!("SELECT program({k})")));
        }
        all.push(write("DELETE FROM kept RETURNING *".into()));
    }
    let drop = "DROP TABLE fares, fees, kept; DROP FUNCTION IF EXISTS program";
    all.push(Statement { cleans_up: true, ..write(drop.into()) });
    all
}
