#!/bin/bash
# Starts all of a one-region fleet but its hosts, for an example's policy, and stops it on Ctrl-C. Given a host's
# flags, such as --models FOLDER, it starts host 0 too.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 POLICY.toml NEW_FOLDER [LOOPBACK_IP [HOST_FLAG...]]" >&2
  exit 2
fi
policy=$1 folder=$2 ip=${3:-127.0.0.1}

tariff policy validate "$policy"
mkdir "$folder"
sed "s/127\.0\.0\.1/$ip/g" "$policy" >"$folder/policy.toml"
tariff certs "$folder/certs" --hosts "$ip" >/dev/null

pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait' EXIT
start() {
  tariff "${@:2}" --certs "$folder/certs" >"$folder/$1.log" 2>&1 &
  pids+=($!)
}
start store store run --listen "$ip:7430" --members "$ip:7430" --data "$folder/store" --new
start coordinator coordinator --name c0 --region local --listen "$ip:7420" --store "$ip:7430" \
  --policy "$folder/policy.toml" --data "$folder/coordinator"
for number in 0 1; do
  start "matcher$number" matcher --region local --listen "$ip:741$number" --coordinators "$ip:7420"
done
start gateway gateway --region local --listen "$ip:7400" --listen-http "$ip:7480" --coordinators "$ip:7420"
if (($# > 3)); then
  tariff-host --region local --class standard --number 0 --coordinators "$ip:7420" --certs "$folder/certs" "${@:4}" &
  pids+=($!)
fi

echo "Gateway $ip:7400 (HTTP on 7480), coordinator $ip:7420. Start any number of hosts with:"
echo "  --region local --class standard --lanes LANES --coordinators $ip:7420 --certs $folder/certs"
echo "For the operator's commands:"
echo "  export TARIFF_CERTS=$folder/certs TARIFF_COORDINATORS=$ip:7420 TARIFF_GATEWAYS=$ip:7400"
wait -n || true
echo "A node has stopped: see the logs in $folder" >&2
exit 1
