"""Django's commands, and then its test runner, which makes a database of its own."""

import io
import os
import sys
import tempfile

os.environ.update(DJANGO_SETTINGS_MODULE="settings", APPS="shop")

import django
from django.conf import settings
from django.core.management import call_command


def manage(*arguments):
    output = io.StringIO()
    call_command(*arguments, stdout=output)
    return output.getvalue()


with tempfile.TemporaryDirectory() as scratch:
    sys.path.append(scratch)
    settings.MIGRATION_MODULES = {"shop": "shop_migrations"}
    os.mkdir(f"{scratch}/shop_migrations")
    open(f"{scratch}/shop_migrations/__init__.py", "w").close()
    django.setup()
    manage("makemigrations", "shop")
    manage("migrate")
    manage("createsuperuser", "--no-input", "--username=root", "--email=root@example.com")
    manage("createcachetable", "cache")
    models = manage("inspectdb")
    assert "customer = models.ForeignKey(ShopCustomer" in models and "Unable" not in models, models

    manage("dumpdata", "--output", f"{scratch}/all.json")
    manage("flush", "--no-input")
    manage("loaddata", f"{scratch}/all.json")
    assert '"root"' in manage("dumpdata", "auth.user")
    manage("migrate", "shop", "zero")
    manage("migrate", "contenttypes", "zero")
    manage("test", "shop", "--no-input")
