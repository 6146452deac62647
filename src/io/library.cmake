# Other processors leave TLS records to OpenSSL.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(ipsec_mb IPSec_MB REQUIRED)
  target_link_libraries(touchline_io PRIVATE ${ipsec_mb})
  set_source_files_properties(src/io/aes_gcm.cpp PROPERTIES COMPILE_DEFINITIONS TOUCHLINE_IPSEC_MB)
endif()

# It includes the kernel's <linux/tcp.h>, which clashes with the C library's <netinet/tcp.h>.
set_source_files_properties(src/io/tcp_info.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
