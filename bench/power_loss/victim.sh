#!/bin/bash
# Runs a store member, a coordinator and a matcher on one of three machines that will lose power.
# Run it again, without --new, when the machine is back.
set -euo pipefail

if (($# < 4)); then
  echo "usage: $0 OWN_IP IP,IP,IP CERTS DATA [--new]" >&2
  exit 2
fi
ip=$1 victims=$2 certs=$3 data=$4

at() { echo "${victims//,/:$1,}:$1"; }
tariff store run --certs "$certs" --listen "$ip:7400" --members "$(at 7400)" --data "$data" "${@:5}" &
tariff coordinator --certs "$certs" --region east --name "c-${ip//./-}" --listen "$ip:7000" --peers "$(at 7000)" \
  --store "$(at 7400)" --policy "$(dirname "$0")/policy.toml" --data "$data.coordinator" &
tariff matcher --certs "$certs" --region east --listen "$ip:7100" --coordinators "$(at 7000)" &
wait
