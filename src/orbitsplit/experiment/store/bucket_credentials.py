"""Tells whether the environment has a bucket's credentials.

Without any, obstore asks the machine's metadata service, an address that the user has not given.
"""

import os
from pathlib import Path

from orbitsplit.errors import InputError

_AZURE_CLIENT = "AZURE_CLIENT_ID|AZURE_STORAGE_CLIENT_ID"
_AZURE_TENANT = "AZURE_TENANT_ID|AZURE_STORAGE_TENANT_ID"
# By scheme: the sets of variables that suffice, the usual one first. `|` separates aliases.
_VARIABLE_SETS = {
    "s3": [
        ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
        ["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    ],
    "gs": [
        ["GOOGLE_APPLICATION_CREDENTIALS"],
        ["GOOGLE_SERVICE_ACCOUNT|GOOGLE_SERVICE_ACCOUNT_PATH|GOOGLE_SERVICE_ACCOUNT_KEY"],
        ["GOOGLE_BEARER_TOKEN"],
    ],
    "az": [
        ["AZURE_STORAGE_ACCOUNT_KEY"],
        ["AZURE_STORAGE_ACCESS_KEY|AZURE_STORAGE_MASTER_KEY|AZURE_STORAGE_TOKEN"],
        ["AZURE_STORAGE_SAS_KEY|AZURE_STORAGE_SAS_TOKEN"],
        [_AZURE_CLIENT, _AZURE_TENANT, "AZURE_CLIENT_SECRET|AZURE_STORAGE_CLIENT_SECRET"],
        [_AZURE_CLIENT, _AZURE_TENANT, "AZURE_FEDERATED_TOKEN_FILE"],
    ],
}
BUCKET_SCHEMES = tuple(_VARIABLE_SETS)
_GCLOUD_CREDENTIALS_PATH = ".config/gcloud/application_default_credentials.json"


def require_explicit_credentials(scheme: str) -> None:
    """Raise InputError if a client for `scheme` would ask the metadata service."""
    if not _has_credentials(scheme):
        raise InputError(
            f"{scheme}:// needs credentials: set {' and '.join(_VARIABLE_SETS[scheme][0])}, or give "
            "--instance-credentials to get them from this machine's metadata service"
        )


def _has_credentials(scheme: str) -> bool:
    if scheme == "az" and os.environ.get("AZURE_CREDENTIAL_TYPE", "auto") != "auto":
        return os.environ["AZURE_CREDENTIAL_TYPE"].lower() != "managed_identity"
    home = os.environ.get("HOME")
    if scheme == "gs" and home and Path(home, _GCLOUD_CREDENTIALS_PATH).is_file():
        return True
    return any(
        all(any(map(os.environ.get, aliases.split("|"))) for aliases in variables)
        for variables in _VARIABLE_SETS[scheme]
    )
