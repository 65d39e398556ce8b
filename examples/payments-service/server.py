"""The HTTP interface. Usage: server.py [PORT]"""

# mypy: disable-error-code="import-not-found"

import sys
from uuid import UUID

import payments
from database import NoAnswerYet, connect
from flask import Flask, request
from models import create_tables
from sqlalchemy import Engine
from werkzeug.exceptions import BadRequest

Answer = dict[str, object]


def number(name: str, least: int = 0) -> int:
    body = request.get_json()
    value = body.get(name) if isinstance(body, dict) else None
    if not isinstance(value, int) or isinstance(value, bool) or not least <= value < 10**15:
        raise BadRequest(f"{name} must be a whole number from {least} to 10^15")
    return value


def create_app(engine: Engine) -> Flask:
    """A real service takes the city from its caller's credentials, and not from the path."""
    app = Flask(__name__)
    in_city = "/cities/<int(max=9999):city>"
    an_account = f"{in_city}/accounts/<int(max={10**15}):account>"

    @app.put(an_account)
    def open_account(city: int, account: int) -> Answer:
        payments.open_account(engine, city, account, number("cents"))
        return balance(city, account)

    @app.get(an_account)
    def balance(city: int, account: int) -> Answer:
        return {"cents": payments.balance(engine, city, account)}

    # The caller chooses the key, and keeps it until it has a status below 500.
    @app.put(f"{in_city}/payments/<uuid:key>")
    def pay(city: int, key: UUID) -> Answer:
        return {"status": payments.pay(engine, city, key, number("payer"), number("payee"), number("cents", 1))}

    app.register_error_handler(payments.NoSuchAccount, lambda _: ({"error": "no such account"}, 404))
    app.register_error_handler(payments.KeyReused, lambda _: ({"error": "that key is another payment's"}, 409))
    app.register_error_handler(NoAnswerYet, lambda _: ({"error": "send the same request again"}, 503))
    return app


if __name__ == "__main__":
    pool = connect()
    create_tables(pool)
    create_app(pool).run(port=int(sys.argv[1]) if len(sys.argv) > 1 else 8000)
