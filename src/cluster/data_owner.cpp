#include "cluster/data_owner.h"

#include <fmt/format.h>

#include "util/bytes.h"

namespace touchline::cluster {

bool data_owner::predates_store_ids() const {
  constexpr std::size_t short_id_digits = 16;  // later ones have 32
  return cluster_id.size() == short_id_digits;
}

std::string data_owner::label() const {
  return cluster_id + "." + store_text(store);
}

store_id random_store_id() {
  return 1 + util::random_u64() % (no_store - 1);
}

std::string store_text(store_id store) {
  return fmt::format("{:016x}", store);
}

std::string key_for_store(std::string_view key, store_id store) {
  return store == unnamed_store ? std::string(key)
                                : util::sha256(fmt::format("{}{}", store_text(store), key));
}

}  // namespace touchline::cluster
