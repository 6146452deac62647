#include "origin/stored_key_state.h"

#include "admin/numbers.h"

namespace touchline::origin {
namespace {

constexpr std::string_view folder = "key-state/";
constexpr millis key_state_period_ms = 1000;
constexpr millis first_read_retry_ms = 250;

}  // namespace

stored_key_state::stored_key_state(util::scheduler& clock, node_id self, etcd& store,
                                   admin::origin_status& status)
    : self_(self), store_(store), status_(status), timer_(clock) {
  timer_.once(0, [this] { exchange(); });
}

void stored_key_state::exchange() {
  transaction work{.reads = {key_range::under(std::string(folder))}};
  if (std::string said = status_.keys_report().SerializeAsString(); own_ && own_->value != said) {
    work.conditions = {{.key = own_->key, .modified = own_->modified}};
    work.puts.emplace_back(own_->key, std::move(said));
  }
  store_.run(work, [this](const outcome& result) {
    if (result.answered()) {
      take(result);
    }
    timer_.once(own_ ? key_state_period_ms : first_read_retry_ms, [this] { exchange(); });
  });
}

void stored_key_state::take(const outcome& result) {
  own_ = {.key = std::string(folder) + std::to_string(self_)};
  status_.hear_stored_keys(self_,
                           status_.keys_report());  // so that a store with no other origin's counts as heard
  for (const key_value& stored : result.reads.at(0)) {
    const std::optional<std::uint64_t> origin = admin::parse_number(stored.key.substr(folder.size()));
    if (origin == self_) {
      own_ = stored;
    } else if (admin::status_report said; origin && said.ParseFromString(stored.value)) {
      status_.hear_stored_keys(static_cast<node_id>(*origin), said);
    }
  }
}

}  // namespace touchline::origin
