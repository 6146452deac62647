#include "edge/delivery/unsent_old_video.h"

#include "http/messages.h"

namespace touchline::edge {

class unsent_old_video::entry {
 public:
  entry(std::shared_ptr<ledger> in, const session_id& session, render::buffer_chain body)
      : in_(std::move(in)), session_(session), body_(std::move(body)) {
    const std::scoped_lock locked(in_->lock);
    in_->bytes_by_session[session_] += http::size_of(body_);
    for (const shared_bytes& piece : body_) {
      in_->bytes += in_->responses_by_buffer[piece.get()]++ == 0 ? piece->size() : 0;
    }
  }
  entry(const entry&) = delete;
  entry& operator=(const entry&) = delete;
  ~entry() {
    const std::scoped_lock locked(in_->lock);
    in_->bytes_by_session[session_] -= http::size_of(body_);
    if (in_->bytes_by_session[session_] == 0) {
      in_->bytes_by_session.erase(session_);
    }
    for (const shared_bytes& piece : body_) {
      if (--in_->responses_by_buffer[piece.get()] == 0) {
        in_->responses_by_buffer.erase(piece.get());
        in_->bytes -= piece->size();
      }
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
  const auto its = ledger_->bytes_by_session.find(session);
  if (its == ledger_->bytes_by_session.end()) {
    return ledger_->bytes + more <= max_bytes_;
  }
  return ledger_->bytes + its->second <= max_bytes_ && ledger_->bytes + more <= max_bytes_ / 4 * 3;
}

render::buffer_chain unsent_old_video::count(const session_id& session, const render::buffer_chain& body) {
  render::buffer_chain counted = body;
  if (!body.empty()) {
    counted.back() = shared_bytes(std::make_shared<entry>(ledger_, session, body), body.back().get());
  }
  return counted;
}

}  // namespace touchline::edge
