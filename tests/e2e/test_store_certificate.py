"""A store.crt from the operator's own authority."""

import subprocess
from contextlib import closing

import pytest

from by_hand import ByHand


def issue(fleet, name, uses):
    def openssl(words):
        subprocess.run(["openssl", *words.split()], cwd=fleet.certs, check=True, capture_output=True)

    (fleet.certs / "extensions").write_text(f"extendedKeyUsage={uses}\nsubjectAltName=IP:{fleet.ip}\n")
    openssl(f"req -new -key store.key -subj /OU=store/CN={name} -out request")
    openssl("x509 -req -in request -CA store-ca.crt -CAkey store-ca.key -extfile extensions -out store.crt")


@pytest.mark.parametrize("name, uses, cause", [
    ("store.tariff.svc", "serverAuth,clientAuth", 'which must be "store"'),
    ("store", "serverAuth", "must allow clientAuth"),
    ("store", "clientAuth", "must allow serverAuth"),
])
def test_one_that_the_other_members_would_refuse_is_named_at_the_start(tmp_path, name, uses, cause):
    with closing(ByHand(tmp_path)) as fleet:
        issue(fleet, name, uses)
        place = ["--listen", fleet.store, "--members", f"{fleet.store},{fleet.ip}:7440,{fleet.ip}:7450"]
        fleet.start("store", "store", "run", "--new", *place, "--data", tmp_path / "store")
        fleet.await_log("store", cause)


def test_a_lone_member_may_have_any_name(tmp_path):
    with closing(ByHand(tmp_path)) as fleet:
        issue(fleet, "store.tariff.svc", "serverAuth")
        fleet.start_store("--new")
        fleet.await_log("store", "ready\n")
