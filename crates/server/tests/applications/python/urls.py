from django.apps import apps
from django.contrib import admin
from django.urls import include, path

urlpatterns = [path("admin/", admin.site.urls), path("accounts/", include("django.contrib.auth.urls"))]
if apps.is_installed("hordak"):
    urlpatterns.append(path("", include("hordak.urls", namespace="hordak")))
