#!/bin/bash
# Records a coordinator's last version of a fleet whose products are in groups. Run it as record.sh is run.
set -euo pipefail

out=$(realpath "$1") work=$(mktemp -d)
cd "$work"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -r "$work"' EXIT

cat >scenario.toml <<EOF
seed = 1
duration_s = 3600
deadline_ms = 1000
handoffs = true
cell_hosts = 16
products.ads = { salt = 1, cost = { large = 4, rerank = 4 } }
products.feed = { salt = 2, cost = { large = 4, rerank = 4 } }
surfaces.ads = { product = "ads", share = 0.5, value_median = 1, value_sigma = 0.9 }
surfaces.feed = { product = "feed", share = 0.5, value_median = 1, value_sigma = 0.9 }
classes.common = { lanes = 1, speed = { light = 1, medium = 1, large = 0, rerank = 0 } }
classes.ads = { lanes = 1, speed = { light = 0, medium = 4, large = 4, rerank = 4 }, products = ["ads"] }
classes.feed = { lanes = 1, speed = { light = 0, medium = 4, large = 4, rerank = 4 }, products = ["feed"] }
regions.east = { hosts = { common = 24, ads = 4, feed = 4 }, rate = 150 }
EOF
tariff demo --scenario scenario.toml --dir fleet >/dev/null &
sleep 45
cp "$(find fleet -name '*.version' -print -quit)" "$out/groups.version"
