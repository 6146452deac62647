#include "auth/country_database.h"

#include <fmt/format.h>
#include <maxminddb.h>
#include <netinet/in.h>
#include <sys/mman.h>

#include <cstring>
#include <fstream>

#include "io/socket.h"
#include "model/territories.h"

namespace touchline::auth {
namespace {

/// Where MaxMind and DB-IP keep the code, and then where IPinfo and others do. `registered_country` is that
/// of the network's owner, and says nothing of its users.
constexpr std::array<std::array<const char*, 3>, 3> code_paths{
    {{"country", "iso_code", nullptr}, {"country_code", nullptr}, {"country", nullptr}}};

country_code country_in(MMDB_entry_s entry) {
  for (const auto& path : code_paths) {
    MMDB_entry_data_s value{};
    if (MMDB_aget_value(&entry, &value, path.data()) == MMDB_SUCCESS && value.has_data &&
        value.type == MMDB_DATA_TYPE_UTF8_STRING) {
      return model::parse_country({value.utf8_string, value.data_size}).value_or(country_code{});
    }
  }
  return {};
}

bool has_countries(const MMDB_s& database) {
  for (std::uint32_t number = 0; number < database.metadata.node_count; ++number) {
    if (MMDB_search_node_s node{};
        MMDB_read_node(&database, number, &node) == MMDB_SUCCESS &&
        ((node.left_record_type == MMDB_RECORD_TYPE_DATA && country_in(node.left_record_entry).known()) ||
         (node.right_record_type == MMDB_RECORD_TYPE_DATA && country_in(node.right_record_entry).known()))) {
      return true;
    }
  }
  return false;
}

}  // namespace

country_database::country_database(const std::filesystem::path& file) {
  const auto refuse = [&file](std::string_view cause) {
    throw std::runtime_error(fmt::format("the database under [geo], {}, {}", file.string(), cause));
  };
  std::ifstream original(file, std::ios::binary);
  if (!original) {
    refuse("cannot be read. Copy it to this host");
  }
  const io::unique_fd memory = io::checked_fd(memfd_create("countries", MFD_CLOEXEC), "memfd_create");
  const std::string copy = fmt::format("/proc/self/fd/{}", memory.get());
  std::ofstream(copy, std::ios::binary) << original.rdbuf();
  auto opened = std::make_unique<MMDB_s>();
  if (MMDB_open(copy.c_str(), MMDB_MODE_MMAP, opened.get()) != MMDB_SUCCESS) {
    refuse("is not a whole MaxMind DB file. Unpack the download, and name its .mmdb file");
  }
  database_.reset(opened.release(),
                  [](MMDB_s* closing) { MMDB_close(std::unique_ptr<MMDB_s>(closing).get()); });
  if (!has_countries(*database_)) {
    refuse("has no countries. Use one of countries or cities");
  }
}

country_code country_database::find(const io::ip_address& address) const {
  sockaddr_in v4{.sin_family = AF_INET};
  sockaddr_in6 v6{.sin6_family = AF_INET6};
  std::memcpy(&v4.sin_addr, std::span(address.bytes).last(sizeof v4.sin_addr).data(), sizeof v4.sin_addr);
  std::memcpy(&v6.sin6_addr, address.bytes.data(), sizeof v6.sin6_addr);
  int error = MMDB_SUCCESS;
  const MMDB_lookup_result_s found = MMDB_lookup_sockaddr(
      database_.get(),
      address.is_v4() ? reinterpret_cast<const sockaddr*>(&v4) : reinterpret_cast<const sockaddr*>(&v6),
      &error);
  return error == MMDB_SUCCESS && found.found_entry ? country_in(found.entry) : country_code{};
}

}  // namespace touchline::auth
