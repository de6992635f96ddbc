#!/usr/bin/env bash
# Installs the clients that tests/requirements.txt cannot hold under target/clients. Needs Debian 12, as root.
# rsyslog and syslog-ng are only unpacked: their packages conflict, and installing one would start a service.
set -euo pipefail
cd "$(dirname "$0")/../.."
mkdir -p target/clients/packages
cd target/clients

apt-get update --quiet=2
DEBIAN_FRONTEND=noninteractive apt-get install --quiet=2 --yes --no-install-recommends --no-upgrade \
    --option DPkg::Lock::Timeout=120 \
    libcap2 libcurl4 libestr0 libfastjson4 libglib2.0-0 libivykis0 libjson-c5 liblognorm5 libnet1 libpcre3 libwrap0
rm -f packages/*.deb
(cd packages && apt-get download --quiet=2 rsyslog rsyslog-elasticsearch syslog-ng-core syslog-ng-mod-http syslog-ng-scl)
for package in packages/*.deb; do
    dpkg --extract "$package" root
done

python3 -m pip install --quiet --upgrade --target elasticsearch-py-9 'elasticsearch>=9,<10'
npm install --silent --prefix . --no-save --no-package-lock --no-audit --no-fund --ignore-scripts \
    @elastic/elasticsearch@9 elasticdump@6 splunk-logging@0.11
python3 -m venv --clear elastalert
# Older versions import pytz without requiring it.
elastalert/bin/pip install --quiet 'elastalert2>=2.19,<3' pytz
