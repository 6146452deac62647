add_test(NAME fresh_machine COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run)
# Earlier ones have CVE-2024-4741.
add_test(NAME package_needs_mended_openssl
         COMMAND grep -F "libssl3 (>= 3.0.14)" ${PROJECT_BINARY_DIR}/CPackConfig.cmake)
