"""Each server of the example reads and writes through one compute node on its machine."""

import os

# Without PORTHOLD_NODE, the engine chooses the first compute node on this machine.
PORTHOLD = {
    "cluster": os.environ.get("PORTHOLD_CLUSTER", "porthold-data"),
    "node": os.environ.get("PORTHOLD_NODE"),
}
DATABASES = {
    "default": {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": PORTHOLD},
    "replica": {
        "ENGINE": "porthold.django",
        "NAME": "bank",
        "OPTIONS": {**PORTHOLD, "read_only": True},
        "CONN_MAX_AGE": None,
        "TEST": {"MIRROR": "default"},
    },
}
DATABASE_ROUTERS = ["porthold.django.routers.ReplicaRouter"]
MIDDLEWARE = ["porthold.django.middleware.SessionTokenMiddleware"]

# It signs the session tokens, so every server needs the same one.
SECRET_KEY = os.environ.get("SECRET_KEY", "for the example only")
ALLOWED_HOSTS = ["127.0.0.1", "localhost"]
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
INSTALLED_APPS = ["bank"]
ROOT_URLCONF = "bank.views"
