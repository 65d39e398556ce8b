"""The schema, and the random functions and transactions that a seed gives.

Whatever a transaction returns or stores depends only on the commits before it, so that PostgreSQL can repeat it.
Serial ids do not, since refused transactions use some up. So only their order within one pot is ever shown.
"""

import random
import re
from dataclasses import dataclass

POTS, VOUCHERS, FUNCTIONS = 3, 12, 50

TABLES = f"""
CREATE TABLE done (home int, id bigint, PRIMARY KEY (home, id));
CREATE TABLE pots (id int PRIMARY KEY, balance bigint CHECK (balance >= 0), uses bigint, note bigint);
CREATE TABLE tills (id int PRIMARY KEY, total bigint);
CREATE TABLE vouchers (id bigint PRIMARY KEY, uses int);
CREATE TABLE sales (id bigint, step int, till int, PRIMARY KEY (id, step));
CREATE INDEX ON sales (till);
CREATE TABLE entries (id bigserial, pot int, payment bigint, value bigint, PRIMARY KEY ({{entries_key}}));
CREATE INDEX ON entries ({{entries_index}});
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    DELETE FROM vouchers WHERE id = NEW.id AND uses <= 0; RETURN NULL; END $$;
CREATE TRIGGER tidy AFTER UPDATE ON vouchers FOR EACH ROW EXECUTE FUNCTION tidy();
INSERT INTO pots SELECT g, 30, 0, 0 FROM generate_series(1, {POTS}) g;
INSERT INTO tills VALUES (100, 0);
INSERT INTO vouchers SELECT g, 2 FROM generate_series(0, {VOUCHERS - 1}) g
"""

# A step's statements stay together. In them, p is a pot, n an amount, t the transaction and s the step's number.
# In a function, v is the last value that a statement returned.
ADD = "UPDATE pots SET balance = balance + {n} WHERE id = {p}"
COUNT = "UPDATE pots SET uses = uses + 1 WHERE id = {p} RETURNING uses"
BOOK = "INSERT INTO entries (pot, payment, value) VALUES ({p}, {t}, {v})"
LAST_ENTRY = "SELECT payment FROM entries WHERE pot = {p} ORDER BY id DESC LIMIT 1"
VOUCHER = f"{{v}} % {VOUCHERS}"
SALE = ["INSERT INTO sales VALUES ({t}, {s}, 100)", "UPDATE tills SET total = total + {n} WHERE id = 100"]
STEPS = [
    [ADD],
    [COUNT],
    SALE,
    [ADD, BOOK],
    [COUNT, BOOK],
    [ADD, BOOK, LAST_ENTRY + " OFFSET 1"],
    ["UPDATE pots SET balance = balance - 3 * {n} WHERE id = {p}"],
    ["UPDATE pots SET balance = balance - 4 * {n} WHERE id = {p} AND balance >= 4 * {n}"],
    ["UPDATE pots SET balance = balance - {n} WHERE id = {p} RETURNING balance"],
    ["UPDATE pots SET balance = balance + {n}, note = {t} WHERE id = {p}"],
    ["UPDATE pots SET balance = balance / 2 + {v} % 5 WHERE id = {p}"],
    ["INSERT INTO pots VALUES ({p}, 0, 0, 0) ON CONFLICT (id) DO UPDATE SET balance = pots.balance + {n}"],
    ["SELECT balance + note FROM pots WHERE id = {p}"],
    ["SELECT balance FROM pots WHERE id = {p} FOR UPDATE"],
    [COUNT, f"UPDATE vouchers SET uses = uses - 1 WHERE id = {VOUCHER}"],
    [f"INSERT INTO vouchers VALUES ({VOUCHER}, 1) ON CONFLICT (id) DO UPDATE SET uses = vouchers.uses + 1"],
    [f"INSERT INTO vouchers VALUES ({VOUCHER}, 1)"],
    [f"DELETE FROM vouchers WHERE id = {VOUCHER} RETURNING uses"],
    ["SELECT count(*) FROM vouchers WHERE id < {n}"],
]
READS = [
    "SELECT * FROM pots ORDER BY id",
    "SELECT balance, note FROM pots WHERE id = {p}",
    "SELECT (SELECT sum(balance + uses) FROM pots), (SELECT sum(id * uses) FROM vouchers)",
    "SELECT total FROM tills WHERE id = 100",
    LAST_ENTRY,
]
EVERYTHING = [
    *(f"SELECT * FROM {table} ORDER BY 1, 2" for table in ("done", "pots", "tills", "vouchers", "sales")),
    "SELECT pot, payment, value FROM entries ORDER BY pot, id",
]


def mark(number: int, home: int = 0) -> str:
    """Each writer leaves this row, by which the change feed names it."""
    return f"INSERT INTO done VALUES ({home}, {number})"


def function(rng: random.Random, number: int) -> str:
    """It returns all that its statements found. The first functions have one step each."""
    body = ""
    for s, step in enumerate(STEPS[number : number + 1] or rng.choices(STEPS, k=rng.randint(2, 4))):
        text, pot = "", rng.choice("aaab")
        for statement in step:
            into = " INTO got; v := coalesce(got, 7)" if re.search("^SELECT|RETURNING", statement) else ""
            text += statement.format(p=pot, n="n", t="t", s=f"first + {s}", v="v") + into + ";\n"
            text += "said := said || ' ' || v;\n" if into else "said := said || ' ' || FOUND;\n" * (rng.random() < 0.3)
        refusal = "IF v % 5 = 0 THEN RAISE EXCEPTION 'refused'; END IF;\n"
        caught = "EXCEPTION WHEN raise_exception OR check_violation OR unique_violation THEN said := said || ' caught'; END;\n"
        forms = [text, text + refusal, f"IF v % 2 = 0 THEN\n{text}END IF;\n", f"BEGIN\n{text}{refusal}{caught}"]
        body += rng.choices(forms, [8, 1, 1, 2])[0]
    return (
        f"CREATE FUNCTION f{number}(t bigint, first int, a int, b int, n int) RETURNS text LANGUAGE plpgsql AS $$\n"
        f"DECLARE v bigint := n; got bigint; said text := ''; BEGIN\n{body}RETURN said; END $$"
    )


def schema(seed: int) -> str:
    rng = random.Random(seed)
    key, index = rng.choice([("id", "pot, id"), ("pot, id", "payment")])
    return ";\n".join([TABLES.format(entries_key=key, entries_index=index), *(function(rng, it) for it in range(FUNCTIONS))])


def publication(seed: int) -> str:
    return "CREATE PUBLICATION commits FOR " + ("ALL TABLES" if seed % 2 else "TABLE done")


@dataclass
class Plan:
    kind: str  # "one-shot", "block" or "read"
    steps: list[list[str]]


def plan(seed: int, number: int, wants_blocks: bool) -> Plan:
    """The mix changes every 100 transactions, since the shortcuts for busy rows begin only once like ones have met."""
    mix, rng = random.Random(f"{seed} mix {number // 100}"), random.Random(f"{seed} {number}")
    functions, steps = mix.sample(range(FUNCTIONS), mix.choice([1, 2, 6])), mix.sample(STEPS, 4)
    choices = {"call": [2, 10, 10], "sale": [0, 2, 10], "credit": [0, 1, 5], "block": [0, 0.5, 4], "read": [0, 1]}
    weights = {kind: mix.choice(some) for kind, some in choices.items()}
    weights["block"] += 10 * wants_blocks

    def pot() -> int:
        return rng.choice([1] * POTS + list(range(1, POTS + 1)))

    def fill(step: list[str], s: int = 0) -> list[str]:
        values = {"p": pot(), "n": rng.randint(1, 9), "t": number, "s": 10 * s, "v": rng.randrange(100)}
        return [it.format(**values) for it in step]

    def call(s: int = 0) -> list[str]:
        return [f"SELECT f{rng.choice(functions)}({number}, {10 * s}, {pot()}, {pot()}, {rng.randint(1, 9)})"]

    marked = [mark(number, rng.choice([1, number]))]
    match rng.choices(list(weights), list(weights.values()))[0]:
        case "call":
            return Plan("one-shot", [call(), marked])
        case "sale":
            return Plan("one-shot", [fill(SALE), [mark(number, number)]])
        case "credit":
            return Plan("one-shot", [fill([ADD, BOOK]), marked])
        case "read":
            return Plan("read", [fill(rng.sample(READS, rng.randint(1, 2)))])
    return Plan("block", [*(call(s) if rng.random() < 0.3 else fill(rng.choice(steps), s) for s in range(rng.randint(1, 3))), marked])
