#!/bin/bash
# Records the folders of a release's servers and joined hosts. Run it as record.sh is run.
# The folders hold the keys of two fleets that were made only for this. Their certificates last ten years.
set -euo pipefail

out=$(realpath "$1") work=$(mktemp -d) net=127.177.159
cd "$work"
trap 'kill -9 $(jobs -p) 2>/dev/null; rm -r "$work"' EXIT

start() {
  tariff "${@:2}" --name "$1" --data "$1" >"$1.log" 2>&1 &
  until grep -qx ready "$1.log"; do sleep 0.2; done
}

record() {
  local fleet=$1 address=131
  mkdir "$fleet" && cd "$fleet"
  cat >policy.toml <<POLICY
format = 1
deadline_ms = 3000
classes.standard = { lanes = 2, watts = 100 }
regions.local = { hosts = { standard = 2 }, budget_kw = 0.3 }
scorers.search = { item_cost_us = 20 }
depths.quick = { stages = [{ search = 100 }], quality = 1 }
depths.full = { stages = [{ search = 1000 }], quality = 1.5 }
POLICY
  start a server --new policy.toml --listen $net.130
  for name in "${@:2}"; do
    start "$name" server --join $net.130 --secret-file a/server.secret --listen $net.$((address++))
  done
  python3 -m http.server --bind $net.140 8000 2>/dev/null &
  for name in kept revoked; do
    start $name host --join $net.130 --secret-file a/host.secret --service http://$net.140:8000 --depth-query depth --lanes 2
  done
  sleep 20
  # shellcheck disable=SC1091
  . a/env
  tariff machines revoke host revoked
  tariff budget 0.25 --kw --region local --wait -m "the last change"
  tariff policy show >shown.toml
  tariff policy history --json >history.json
  tariff machines list >machines.txt
  sleep 3
  mapfile -t nodes < <(jobs -p)
  kill -9 "${nodes[@]}" 2>/dev/null || true
  wait
  sleep 2
  rm ./*.log policy.toml
  tar --sparse --owner=0 --group=0 -cJf "$out/$fleet.tar.xz" .
  cd ..
}

record one-server
record three-servers b c
