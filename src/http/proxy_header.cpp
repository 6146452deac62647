#include "http/proxy_header.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

namespace touchline::http {
namespace {

using namespace std::string_view_literals;
using enum proxy_header::outcome;

constexpr std::string_view text_signature = "PROXY ";
constexpr std::size_t max_text_bytes = 107;
constexpr std::string_view binary_signature = "\r\n\r\n\0\r\nQUIT\n"sv;
constexpr std::size_t fixed_bytes = 16;
constexpr std::uint8_t local_command = 0x20;
constexpr std::uint8_t proxy_command = 0x21;
constexpr std::size_t port_bytes = 2;
enum class family : std::uint8_t { unspecified, v4, v6, unix_socket };

bool may_start_with(std::string_view input, std::string_view signature) {
  return signature.starts_with(input.substr(0, signature.size()));
}

/// As in "PROXY TCP4 192.0.2.1 198.51.100.1 50000 443".
proxy_header read_text(std::string_view input) {
  const std::size_t end = input.substr(0, max_text_bytes).find("\r\n");
  if (end == std::string_view::npos) {
    return {input.size() < max_text_bytes ? incomplete : malformed};
  }
  const std::vector<std::string> words = absl::StrSplit(std::string(input.substr(0, end)), ' ');
  if (words.at(1) == "UNKNOWN") {
    return {complete, end + 2};
  }
  if (words.size() != 6 || (words[1] != "TCP4" && words[1] != "TCP6")) {
    return {malformed};
  }
  const auto client = io::ip_address::parse(words[2]);
  return client ? proxy_header{complete, end + 2, client} : proxy_header{malformed};
}

proxy_header read_binary(std::string_view input) {
  if (input.size() < fixed_bytes) {
    return {incomplete};
  }
  const auto field = [input](std::size_t at) {
    return static_cast<std::uint8_t>(input[binary_signature.size() + at]);
  };
  const std::uint8_t command = field(0);
  const auto kind = static_cast<family>(field(1) >> 4);
  const std::size_t size = fixed_bytes + (std::size_t{field(2)} << 8) + field(3);
  if ((command != local_command && command != proxy_command) || size > max_proxy_header_bytes) {
    return {malformed};
  }
  if (input.size() < size) {
    return {incomplete};
  }
  if (command == local_command || kind == family::unspecified || kind == family::unix_socket) {
    return {complete, size};
  }
  const std::size_t address_bytes = kind == family::v4 ? 4 : 16;
  if (kind > family::v6 || size < fixed_bytes + (2 * (address_bytes + port_bytes))) {
    return {malformed};
  }
  return {complete, size, io::ip_address::of(input.substr(fixed_bytes, address_bytes))};
}

}  // namespace

proxy_header read_proxy_header(std::string_view input) {
  if (may_start_with(input, text_signature)) {
    return read_text(input);
  }
  return may_start_with(input, binary_signature) ? read_binary(input) : proxy_header{absent};
}

}  // namespace touchline::http
