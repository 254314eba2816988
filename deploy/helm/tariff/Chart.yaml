apiVersion: v2
name: tariff
description: One region of a Tariff fleet
type: application
version: 0.6.0
appVersion: "0.6.0"
# Rankers run as native sidecars.
kubeVersion: ">=1.29.0-0"
