#!/bin/bash
# Records what a release keeps on disk, for the tests that every later one must open it.
# Run it once, with that release's `tariff` on the PATH, on a folder that holds only policy.toml.
set -euo pipefail

out=$(realpath "$1") work=$(mktemp -d) ip=127.177.159.129
export TARIFF_CERTS=$work/certs TARIFF_COORDINATORS=$ip:7420 TARIFF_GATEWAYS=$ip:7400 TARIFF_MEMBERS=$ip:7430
cd "$work"
trap 'kill -9 $(jobs -p) 2>/dev/null; rm -r "$work"' EXIT

role() { tariff "$@" --certs certs & }
start_coordinator() {
  role coordinator --name c0 --region local --listen $ip:7420 --store $ip:7430 "$@"
  coordinator=$!
}

tariff certs certs --hosts $ip --operators ann >/dev/null
tariff store run --listen $ip:7430 --data store --new &
start_coordinator --data c0 --policy "$out/policy.toml"
for seat in 0 1; do
  role matcher --region local --listen $ip:741$seat --coordinators $ip:7420 --decisions decisions$seat.jsonl
done
role gateway --region local --listen $ip:7400 --coordinators $ip:7420
for number in 0 1; do
  role host --region local --class standard --number $number --matchers $ip:7410,$ip:7411 --ranker fennel \
    --ledger ledger$number
  hosts[number]=$!
done
sleep 5

tariff unpin --as ann -m "prices decide again"
role host --region local --class standard --coordinators $ip:7420 --ranker fennel
until unnamed=$(tariff status --hosts | grep -oP '^local/standard/\S\S+'); do sleep 1; done
tariff drain "$unnamed" --wait --wait-timeout 1 || true
# A drain that no cell lists, and a cap above the host budget.
tariff policy show >plain.toml
sed '/^hosts = /d' plain.toml - >cells.toml <<EOF
[cells]
local-0 = { region = "local", matchers = ["$ip:7410", "$ip:7411"], hosts = { standard = 2 } }
far-0 = { region = "far", matchers = ["$ip:7412", "$ip:7413"], hosts = { fast = 3 } }
EOF
tariff policy apply cells.toml --exact
tariff cap set loose 0.9
tariff policy apply plain.toml
tariff budget 0.3 --region local
tariff policy show >usual.toml
sed 's/^sample_share = .*/sample_share = 1/' usual.toml >sampled.toml
tariff policy apply sampled.toml --wait --wait-timeout 1 || true
seq 400 | xargs -P 2 -I N tariff rank --id 9N --value N --features N,90,1 >/dev/null 2>&1 || true
tariff policy apply usual.toml
for round in 1 2 3 4; do
  seq 40 | xargs -P 40 -I N tariff rank --id "${round}0N" --value N --features 200,90,3 >/dev/null 2>&1 || true
done
# Outcomes that the policy's qualities do not foresee, until a model is stored.
until tariff model list | grep -q 'gain without'; do
  seq 100 | xargs -P 4 -I N tariff rank --id N --user N --features N,90,1 --fields '{"receipt":true}' --json >answers || true
  outcomes=$(sed -nE 's/.*"depth":"base".*("receipt":"[^"]*").*/{\1,"quality":1}/p; t; s/.*("receipt":"[^"]*").*/{\1,"quality":9}/p' answers)
  tariff rank --fields "{\"report\":{\"outcomes\":[$(paste -sd, <<<"$outcomes")]}}" >/dev/null 2>&1 || true
done
tariff model freeze
tariff price set 0.01 --region local
tariff drain far
tariff budget 0.75 --region local
tariff cap set rack 0.014 --kw --region local
tariff pin quick --product ads
# Nearly as many products as a policy may have.
tariff policy show >wide.toml
for product in $(seq 100 339); do
  printf '[products.p%062d]\nscorers.s%062d.item_cost_us = 9\n' "$product" 0
  for items in 1 2 3; do printf 'depths.d%062d.stages = [{ s%062d = %s }]\n' $items 0 $items; done
done >>wide.toml
tariff policy apply wide.toml --exact
tariff policy show --product ads | sed 's/^deadline_ms = .*/deadline_ms = 120/' >ads.toml
tariff stage start ads.toml --manual
sleep 3
# The store is left in the middle of this cut.
tariff budget 0.1 --force --as ann -m "power cap, zone été"
tariff store backup "$out/backup.db"
kill -STOP $coordinator
cp -r store kept
kill -CONT $coordinator

tariff policy history --json >"$out/history.json"
grep -oP '"version":"?\K[0-9]+' "$out/history.json" | while read -r version; do
  tariff policy show "$version" >"$out/version-$version.toml"
done
find "$out" -name 'version-*.toml' -size +100k -exec xz {} +
tariff model list --json >"$out/models.json"
tariff model show --json >"$out/model.json"
tar -C kept --sparse --owner=0 --group=0 -cJf "$out/member.tar.xz" .
# Only the coordinator's folder has this change. It finds its fleet by the authority's public certificate.
tariff cap set kept 0.05 --force >/dev/null
tariff policy show | xz >"$out/version-kept.toml.xz"
cp -r c0 "$out/coordinator"
cp certs/ca.crt "$out/authority.crt"
# A host that stops saves its newest records.
kill "${hosts[@]}"
wait "${hosts[@]}"
cp -r ledger0 "$out/ledger"
cat decisions?.jsonl | xz >"$out/decisions.jsonl.xz"

# What the census and the floors say of nodes that have all fallen silent.
mapfile -t nodes < <(jobs -p)
kill -9 "${nodes[@]}" 2>/dev/null || true
wait
rm -r store
mv kept store
tariff store run --listen $ip:7430 --data store &
start_coordinator --data empty
sleep 10
(tariff status --hosts --json || true) |
  python3 -c 'import json, sys; print(json.dumps({"matchers": json.load(sys.stdin)["matchers"]}, separators=(",", ":")))' >"$out/status.json"
