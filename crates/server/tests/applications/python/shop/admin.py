from django.contrib import admin

from .models import Order


@admin.register(Order)
class OrderAdmin(admin.ModelAdmin):
    list_display = ["customer", "total"]
    list_filter = ["placed", "tags"]
    search_fields = ["customer__email", "id"]
    date_hierarchy = "placed"
