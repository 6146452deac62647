#include "http/posted_requests.h"

#include <optional>

namespace touchline::http {
namespace {

constexpr millis abandoned_sweep_ms = 1000;

}  // namespace

class posted_handler::reply final : public responder {
 public:
  explicit reply(posted_handler& owner) : owner_(owner) {}

  response_handle begin(millis arrived_ms, ticket id, util::address<request_forwarder> back) {
    arrived_ms_ = arrived_ms;
    id_ = id;
    back_ = std::move(back);
    return {*this, serial_};
  }

  [[nodiscard]] bool serves(std::uint64_t serial) const override { return serial == serial_; }
  [[nodiscard]] millis now_ms() const override { return owner_.clock_.now_ms(); }
  [[nodiscard]] millis arrived_ms() override { return arrived_ms_; }
  [[nodiscard]] millis completed_ms() override { return arrived_ms_; }
  [[nodiscard]] bool client_gone() const override { return false; }
  [[nodiscard]] millis probe_client() override { return now_ms(); }

  void respond(const response& whole) override {
    TOUCHLINE_ASSERT(!whole.source && !whole.on_delivered && !whole.expires_ms);
    back_->post([id = id_.second, status = whole.status, type = std::string(whole.content_type),
                 headers = std::string(whole.headers), body = std::string(whole.body), tail = whole.tail,
                 chain = std::vector(whole.chain.begin(), whole.chain.end())](request_forwarder& from) {
      const response copy{.status = status,
                          .content_type = type,
                          .headers = headers,
                          .body = body,
                          .tail = tail,
                          .chain = chain};
      from.finish(id, &copy);
    });
    end();
  }
  void abort() override {
    back_->post([id = id_.second](request_forwarder& from) { from.finish(id, nullptr); });
    end();
  }

 private:
  void end() {
    ++serial_;
    owner_.open_.erase(id_);
    owner_.unused_.push_back(this);
  }

  posted_handler& owner_;
  std::uint64_t serial_ = 1;
  millis arrived_ms_ = 0;
  ticket id_;
  std::optional<util::address<request_forwarder>> back_;
};

posted_handler::posted_handler(util::scheduler& clock, util::mailbox& inbox, handler on_request)
    : clock_(clock), on_request_(std::move(on_request)), self_(clock, inbox, *this) {}

posted_handler::~posted_handler() = default;

void posted_handler::take(const request& asked, millis arrived_ms, ticket id,
                          util::address<request_forwarder> back) {
  if (unused_.empty()) {
    unused_.push_back(replies_.emplace_back(std::make_unique<reply>(*this)).get());
  }
  reply* const next = open_[id] = unused_.back();
  unused_.pop_back();
  on_request_(asked, next->begin(arrived_ms, id, std::move(back)));
}

void posted_handler::cancel(ticket id) {
  if (const auto found = open_.find(id); found != open_.end()) {
    found->second->abort();
  }
}

request_forwarder::request_forwarder(util::scheduler& clock, util::mailbox& inbox,
                                     util::address<posted_handler> to, std::size_t max_open)
    : to_(std::move(to)),
      max_open_(max_open),
      sweep_(clock, util::priority::upkeep),
      self_(clock, inbox, *this) {}

void request_forwarder::forward(const request& asked, const response_handle& reply) {
  if (open_.size() >= max_open_) {
    reply.problem(503, "Too many such requests are waiting at this node. Ask again, or ask another.",
                  "Retry-After: 1\r\n");
    return;
  }
  open_[++last_id_] = reply;
  to_.post([copy = std::make_unique<request_copy>(asked), arrived_ms = reply.arrived_ms(),
            id = posted_handler::ticket(this, last_id_), back = self_.address()](posted_handler& handler) {
    handler.take(copy->get(), arrived_ms, id, back);
  });
  if (!sweep_.pending()) {
    sweep_.every(abandoned_sweep_ms, [this] { cancel_abandoned(); });
  }
}

void request_forwarder::finish(std::uint64_t id, const response* whole) {
  const response_handle reply = open_.extract(id).mapped();
  if (open_.empty()) {
    sweep_.stop();
  }
  whole != nullptr ? reply.respond(*whole) : reply.abort();
}

void request_forwarder::cancel_abandoned() {
  for (auto& [id, reply] : open_) {
    if (reply != response_handle() && !reply.open()) {
      reply = {};
      to_.post([id = posted_handler::ticket(this, id)](posted_handler& handler) { handler.cancel(id); });
    }
  }
}

}  // namespace touchline::http
