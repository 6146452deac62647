// A PROXY header reads the same however it is cut, and whatever follows it.
#include "http/proxy_header.h"

#include "harness.h"

void fuzz_one(std::string_view input) {
  using touchline::http::max_proxy_header_bytes;
  using touchline::http::proxy_header;
  using touchline::http::read_proxy_header;
  using enum proxy_header::outcome;
  const proxy_header whole = read_proxy_header(input);
  require(whole.size <= input.size() && (whole.read != incomplete || input.size() < max_proxy_header_bytes));
  for (std::size_t size = 0; size < std::min(input.size(), max_proxy_header_bytes); ++size) {
    const proxy_header early = read_proxy_header(input.substr(0, size));
    require(early.read == incomplete
                ? whole.read != complete || size < whole.size
                : early.read == whole.read && early.size == whole.size && early.client == whole.client);
  }
  if (const auto network = touchline::io::ip_network::parse(input)) {
    require(network->contains(network->first));
  }
}
