// The country of an IP address, from a file in the MaxMind DB format.
#pragma once

#include <filesystem>
#include <memory>

#include "io/ip_address.h"
#include "model/country.h"

struct MMDB_s;  // NOLINT(readability-identifier-naming): libmaxminddb's

namespace touchline::auth {

class country_database {
 public:
  /// It works on a copy in memory, so the file may be overwritten. Throws std::runtime_error if the file is
  /// damaged, or is a database of something else.
  explicit country_database(const std::filesystem::path& file);

  [[nodiscard]] country_code find(const io::ip_address& address) const;

 private:
  std::shared_ptr<MMDB_s> database_;
};

}  // namespace touchline::auth
