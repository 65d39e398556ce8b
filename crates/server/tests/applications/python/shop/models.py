import uuid

from django.contrib.postgres.fields import ArrayField
from django.contrib.postgres.indexes import GinIndex
from django.db import models
from django.db.models import F, Q
from django.db.models.functions import Lower, Now


class Tag(models.Model):
    name = models.SlugField(unique=True)


class Customer(models.Model):
    email = models.EmailField()
    address = models.GenericIPAddressField(null=True, blank=True)
    profile = models.JSONField(default=dict, blank=True)
    joined = models.DateTimeField(db_default=Now())

    class Meta:
        db_table_comment = "Whoever has ordered"
        constraints = [models.UniqueConstraint(Lower("email"), name="one_email")]
        indexes = [GinIndex(fields=["profile"])]


class Order(models.Model):
    id = models.UUIDField(primary_key=True, default=uuid.uuid4)
    customer = models.ForeignKey(Customer, models.CASCADE, related_name="orders")
    tags = models.ManyToManyField(Tag, blank=True)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    quantity = models.PositiveIntegerField(default=1)
    total = models.GeneratedField(
        expression=F("price") * F("quantity"),
        output_field=models.DecimalField(max_digits=12, decimal_places=2),
        db_persist=True,
    )
    placed = models.DateTimeField()
    wait = models.DurationField(null=True)
    notes = ArrayField(models.CharField(max_length=20), default=list)

    class Meta:
        constraints = [models.CheckConstraint(condition=Q(price__gte=0), name="not_a_gift")]
