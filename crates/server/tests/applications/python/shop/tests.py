from datetime import UTC, datetime, timedelta
from decimal import Decimal

from django.contrib.auth.models import Group, Permission, User
from django.contrib.postgres.aggregates import ArrayAgg, JSONBAgg, StringAgg
from django.db import IntegrityError, connection, models, transaction
from django.db.models import Avg, Count, Exists, F, OuterRef, Q, Subquery, Sum, Window
from django.db.models.functions import ExtractYear, JSONObject, Rank, TruncMonth
from django.test import TestCase, TransactionTestCase

from .models import Customer, Order, Tag

NEW_YEAR = datetime(2024, 1, 1, 12, tzinfo=UTC)


class Queries(TestCase):
    @classmethod
    def setUpTestData(cls):
        cls.ann = Customer.objects.create(email="ann@example.com", profile={"tier": 2, "likes": ["tea"]})
        cls.bob = Customer.objects.create(email="bob@example.com", address="10.0.0.1")
        Order.objects.bulk_create(
            Order(customer=who, price=n, quantity=2, placed=NEW_YEAR + timedelta(days=20 * n), notes=[f"n{n}"])
            for n, who in enumerate([cls.ann, cls.ann, cls.ann, cls.bob], 1)
        )
        Order.objects.get(price=1).tags.add(Tag.objects.create(name="rush"))

    def test_lookups(self):
        for lookup in [
            {"email__istartswith": "ANN"}, {"email__iregex": r"^A\w+@"}, {"profile__tier__gte": 2},
            {"profile__contains": {"likes": ["tea"]}}, {"profile__has_any_keys": ["tier"]},
            {"profile__likes__0": "tea"}, {"orders__tags__name": "rush"}, {"orders__notes__overlap": ["n2"]},
            {"orders__notes__0": "n3"}, {"orders__placed__date": "2024-01-21"}, {"address__isnull": True},
        ]:
            self.assertEqual(Customer.objects.get(**lookup), self.ann, lookup)
        self.assertEqual(Customer.objects.get(address__startswith="10."), self.bob)

    def test_aggregates(self):
        self.assertEqual(Order.objects.aggregate(s=Sum("total"), a=Avg("price")), {"s": 20, "a": Decimal("2.5")})
        months = Order.objects.values(m=TruncMonth("placed")).annotate(n=Count("*")).order_by("m")
        self.assertEqual([(it["m"].month, it["n"]) for it in months], [(1, 1), (2, 1), (3, 2)])
        ann = Customer.objects.annotate(
            prices=ArrayAgg("orders__price", order_by="-orders__price", filter=Q(orders__price__gt=1)),
            years=JSONBAgg(JSONObject(y=ExtractYear("orders__placed")), distinct=True),
            names=StringAgg("orders__tags__name", ","),
        ).get(pk=self.ann.pk)
        self.assertEqual((ann.prices, ann.years, ann.names), ([3, 2], [{"y": 2024}], "rush"))

    def test_subqueries_and_windows(self):
        own = Order.objects.filter(customer=OuterRef("pk"))
        last = Customer.objects.filter(Exists(own)).annotate(p=Subquery(own.order_by("-placed").values("price")[:1]))
        self.assertEqual(sorted(it.p for it in last), [3, 4])
        best = Order.objects.annotate(r=Window(Rank(), partition_by="customer", order_by="-price")).filter(r=1)
        self.assertEqual(sorted(it.price for it in best), [3, 4])
        self.assertEqual(len(list(Order.objects.order_by("customer").distinct("customer").iterator(1))), 2)

    def test_writes(self):
        Order.objects.update(wait=F("placed") - NEW_YEAR, quantity=F("quantity") + 1)
        order = Order.objects.select_for_update(skip_locked=True, of=["self"]).select_related().get(price=2)
        self.assertEqual((order.wait, order.total), (timedelta(days=40), 6))
        order.price = 7
        Order.objects.bulk_update([order], ["price"])
        Tag.objects.bulk_create([Tag(name="rush"), Tag(name="gift")], ignore_conflicts=True)
        self.assertFalse(Tag.objects.update_or_create(name="gift")[1])
        with self.assertRaises(IntegrityError), transaction.atomic():
            Customer.objects.create(email="ANN@example.com")
        self.assertEqual(self.ann.delete()[1], {"shop.Order_tags": 1, "shop.Order": 3, "shop.Customer": 1})

    def test_admin(self):
        User.objects.create_superuser("root", password="secret")
        self.client.post("/admin/login/", {"username": "root", "password": "secret"})
        for page in ["", "auth/user/?q=roo", "shop/order/?q=ann", "shop/order/?placed__year=2024&o=2"]:
            self.assertEqual(self.client.get(f"/admin/{page}").status_code, 200, page)
        right = Permission.objects.get(codename="change_order")
        self.client.post("/admin/auth/group/add/", {"name": "clerks", "permissions": [right.pk]})
        clerk = User.objects.create_user("clerk")
        clerk.groups.add(Group.objects.get())
        self.assertEqual(clerk.get_all_permissions(), {"shop.change_order"})
        self.client.post(f"/admin/auth/user/{clerk.pk}/delete/", {"post": "yes"})
        self.assertEqual(User.objects.count(), 1)


class Commits(TransactionTestCase):
    reset_sequences = True

    def test_a_foreign_key_is_checked_at_commit(self):
        with self.assertRaises(IntegrityError), transaction.atomic():
            Order.objects.create(customer_id=7, price=1, placed=NEW_YEAR)
        self.assertEqual(Tag.objects.create(name="first").pk, 1)

    def test_a_field_changes_and_changes_back(self):
        Tag.objects.create(name="12")
        old, new = Tag._meta.get_field("name"), models.IntegerField(null=True, db_index=True)
        new.set_attributes_from_name("number")
        new.model = Tag
        for change in [(old, new), (new, old)]:
            with connection.schema_editor() as editor:
                editor.alter_field(Tag, *change, strict=True)
        self.assertEqual(Tag.objects.get().name, "12")
