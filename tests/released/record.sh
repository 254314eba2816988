#!/bin/bash
# Records what a release keeps on disk, for the tests that every later one must open it.
# Run it once, with that release's `tariff` on the PATH, on a folder that holds only policy.toml.
set -euo pipefail

out=$(realpath "$1") work=$(mktemp -d) ip=127.177.159.129
export TARIFF_CERTS=$work/certs TARIFF_COORDINATORS=$ip:7420 TARIFF_GATEWAYS=$ip:7400 TARIFF_MEMBERS=$ip:7430
cd "$work"
trap 'kill -9 $(jobs -p) 2>/dev/null; rm -r "$work"' EXIT

role() { tariff "$@" --certs certs & }

tariff certs certs --hosts $ip --operators ann >/dev/null
tariff store run --listen $ip:7430 --data store --new &
role coordinator --name c0 --region local --listen $ip:7420 --store $ip:7430 --policy "$out/policy.toml"
coordinator=$!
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
tariff cap set rack 1.4 --lanes --region local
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
kill -STOP $coordinator
tariff store backup "$out/backup.db"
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
# A host that stops saves its newest records.
kill "${hosts[@]}"
wait "${hosts[@]}"
cp -r ledger0 "$out/ledger"
cat decisions?.jsonl | xz >"$out/decisions.jsonl.xz"
