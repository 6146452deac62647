// Which match each name stands for: the newest that has had it. A replay's newest bill has a name too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "model/replay.h"

namespace touchline::feed {

class match_names {
 public:
  void add(const model::match_info& info) {
    claim(info.name(), info.id());
    if (info.replay_of() != 0) {
      claim(model::newest_bill_alias(info.replay_of()), info.id());
    }
  }

  [[nodiscard]] std::optional<match_id> find(std::string_view name) const {
    const auto found = ids_.find(absl::string_view(name.data(), name.size()));
    return found == ids_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  void claim(const std::string& name, match_id id) {
    match_id& newest = ids_[name];
    newest = std::max(newest, id);
  }

  absl::flat_hash_map<std::string, match_id> ids_;
};

}  // namespace touchline::feed
