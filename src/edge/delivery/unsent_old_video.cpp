#include "edge/delivery/unsent_old_video.h"

namespace touchline::edge {
namespace {

/// Two segments of picture and sound. One session that reads nothing must not take everyone's room.
constexpr std::uint32_t max_responses_a_session = 4;

/// True if that was the last.
template <class Key>
bool count_down(absl::flat_hash_map<Key, std::uint32_t>& counts, const Key& key) {
  return --counts.at(key) == 0 && counts.erase(key) > 0;
}

}  // namespace

class unsent_old_video::entry {
 public:
  entry(std::shared_ptr<ledger> in, const session_id& session, render::buffer_chain body)
      : in_(std::move(in)), session_(session), body_(std::move(body)) {
    const std::scoped_lock locked(in_->lock);
    ++in_->responses_by_session[session_];
    for (const shared_bytes& piece : body_) {
      in_->bytes += in_->responses_by_buffer[piece.get()]++ == 0 ? piece->size() : 0;
    }
  }
  entry(const entry&) = delete;
  entry& operator=(const entry&) = delete;
  ~entry() {
    const std::scoped_lock locked(in_->lock);
    count_down(in_->responses_by_session, session_);
    for (const shared_bytes& piece : body_) {
      in_->bytes -= count_down(in_->responses_by_buffer, piece.get()) ? piece->size() : 0;
    }
  }

 private:
  std::shared_ptr<ledger> in_;
  session_id session_;
  render::buffer_chain body_;
};

bool unsent_old_video::has_room_for(const session_id& session, const render::buffer_chain& body) const {
  const std::scoped_lock locked(ledger_->lock);
  std::size_t more = 0;
  for (const shared_bytes& piece : body) {
    more += ledger_->responses_by_buffer.contains(piece.get()) ? 0 : piece->size();
  }
  const auto its = ledger_->responses_by_session.find(session);
  return ledger_->bytes + more <= max_bytes_ &&
         (its == ledger_->responses_by_session.end() || its->second < max_responses_a_session);
}

render::buffer_chain unsent_old_video::count(const session_id& session, const render::buffer_chain& body) {
  render::buffer_chain counted = body;
  if (!body.empty()) {
    counted.back() = shared_bytes(std::make_shared<entry>(ledger_, session, body), body.back().get());
  }
  return counted;
}

}  // namespace touchline::edge
