# `cmake --install`, and a .deb through `cpack`. The pages are inside the program.
install(TARGETS touchline touchline-tools DESTINATION bin)
install(TARGETS touchline-transcoder DESTINATION lib/touchline)
install(DIRECTORY scenarios DESTINATION share/touchline)
install(FILES packaging/alerts.yml packaging/grafana.json packaging/haproxy.cfg packaging/haproxy.lua
              packaging/nginx-publishing.conf DESTINATION share/touchline)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME touchline.conf)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 30-touchline.conf)
install(DIRECTORY docs DESTINATION share/doc/touchline)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/touchline)
install(FILES ${CMAKE_BINARY_DIR}/npm/node_modules/hls.js/LICENSE DESTINATION share/doc/touchline
        RENAME LICENSE.hls.js)

# The unit names the program's path, which is not known until the prefix is.
install(CODE "set(prefix \${CMAKE_INSTALL_PREFIX})
  configure_file(\"${CMAKE_SOURCE_DIR}/packaging/touchline.service.in\" \"${CMAKE_BINARY_DIR}/touchline.service\" @ONLY)")
install(FILES ${CMAKE_BINARY_DIR}/touchline.service DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Touchline Edge authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Each viewer's own live match stream, assembled close to them")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The fonts and the two image loaders are for bands. Symbols alone would accept an OpenSSL whose
# SSL_free_buffers frees a buffer in use (CVE-2024-4741).
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "libssl3 (>= 3.0.14), ca-certificates, passwd, fonts-inter, fonts-noto-core, fonts-noto-cjk, librsvg2-common, webp-pixbuf-loader")
# Only origin hosts need etcd, and Debian starts a server of its own as it installs it.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ffmpeg, nftables")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA preinst postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_SOURCE_DIR}/packaging/)
include(CPack)
