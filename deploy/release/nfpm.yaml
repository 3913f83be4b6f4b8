# The Debian package. ./build sets the variables.
name: verdict
version: ${VERSION}
arch: ${ARCH}
section: database
maintainer: The Verdict authors
description: A replicated service of named write-once slots
depends: [passwd]
contents:
  - {src: "${BINARY}", dst: /usr/bin/verdict, expand: true, file_info: {mode: 0755}}
  - {src: "${STAGE}/verdict.service", dst: /usr/lib/systemd/system/verdict.service, expand: true, file_info: {mode: 0644}}
  - {src: ../../LICENSE, dst: /usr/share/doc/verdict/copyright, file_info: {mode: 0644}}
scripts:
  postinstall: postinst
  preremove: prerm
