# Read by scripts/package, from the repository's root.
name: tideline
arch: ${ARCH}
version: ${VERSION}
section: database
priority: optional
license: Apache-2.0
maintainer: The Tideline authors <tideline@example.org>
description: |-
  replicated JSON documents for sites that go offline
  A node that missed any number of compactions rejoins, keeps every write
  that it accepted, and never stops answering.
depends: [passwd, procps] # for useradd, and the kill that reloads
contents:
  - {src: "dist/tideline-linux-${ARCH}", dst: /usr/bin/tideline, expand: true}
  - {src: deploy/debian/tideline.service, dst: /lib/systemd/system/tideline.service, file_info: {mode: 0644}}
  - {src: deploy/debian/tideline.toml, dst: /etc/tideline/tideline.toml, type: config, file_info: {mode: 0644}}
  - {src: dist/completion/tideline, dst: /usr/share/bash-completion/completions/tideline}
  - {src: LICENSE, dst: /usr/share/doc/tideline/copyright, file_info: {mode: 0644}}
  - {src: dist/doc, dst: /usr/share/doc/tideline, type: tree}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
  postremove: deploy/debian/postrm
