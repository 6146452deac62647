#include "origin/keys/key_rotation.h"

#include <algorithm>

#include "model/key_schedule.h"
#include "util/assert.h"

namespace touchline::origin {
namespace {

void begin_with(model::key_schedule& keys, model::content_key key) {
  keys.Clear();
  *keys.mutable_current() = std::move(key);
}

}  // namespace

void advance_keys(video_head& head, key_supplier* supplier) {
  if (!head.info().choices().has_protection()) {
    return;
  }
  TOUCHLINE_ASSERT(supplier != nullptr);
  model::key_schedule& keys = *head.mutable_keys();
  if (model::rotates_after(keys, head.previous().duration_ms())) {
    begin_with(keys, keys.next());
  } else {
    keys.set_played_ms(keys.played_ms() + head.previous().duration_ms());
  }
  if (!supplier->can_unwrap(keys.current())) {
    if (auto replacement = supplier->offer(head.info(), keys.current(), head.next() + 1)) {
      begin_with(keys, *std::move(replacement));
    }
  }
  const std::uint64_t period_ms = std::uint64_t{head.info().choices().protection().rotate_s()} * 1000;
  if (period_ms == 0 || keys.has_next()) {
    return;
  }
  if (auto next = supplier->offer(head.info(), keys.current(), head.next() + 1)) {
    *keys.mutable_next() = *std::move(next);
    keys.set_announced_ms(keys.played_ms());
    keys.set_due_ms(std::max(period_ms, keys.played_ms() + (period_ms / 2)));
  }
}

}  // namespace touchline::origin
