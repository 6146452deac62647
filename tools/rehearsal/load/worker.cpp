#include "rehearsal/load/worker.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include "rehearsal/coordinator/message_cipher.h"
#include "rehearsal/load/worker_run.h"

namespace touchline::rehearsal {
namespace {

constexpr millis report_period_ms = 250;
constexpr millis first_contact_timeout_ms = 600'000;
constexpr millis timeout_ms = 30'000;

std::string host_name() {
  utsname system{};
  uname(&system);
  return static_cast<const char*>(system.nodename);
}

/// The coordinator shows only a few of all the workers' findings, which is too little to trace a fault by.
void print_violations(const wire::counters_delta& found) {
  for (const wire::note& each : found.notes()) {
    if (each.topic() < violation_kinds) {
      fmt::print(stderr, "VIOLATION {}: {}\n", topic_names.at(each.topic()), each.text());
    }
  }
}

}  // namespace

class worker::match_worker {
 public:
  match_worker(worker& parent, std::uint32_t match_index, std::function<void(const std::string&)> done)
      : parent_(parent),
        loop_(parent.loop_),
        options_(parent.options_),
        done_(std::move(done)),
        outgoing_(options_.cluster.operator_token, message_cipher::direction::to_coordinator),
        incoming_(options_.cluster.operator_token, message_cipher::direction::to_worker),
        connection_(loop_, options_.coordinator),
        timer_(loop_),
        give_up_ms_(loop_.now_ms() + first_contact_timeout_ms),
        match_index_(match_index) {
    timer_.once(0, [this] { report(); });
  }

 private:
  void report() {
    wire::report next;
    next.set_version(wire_version);
    next.set_worker(id_);
    next.set_host(host_);
    next.set_match_index(match_index_);
    next.set_serial(++serial_);
    next.set_updates_seen(updates_seen_);
    if (!run_) {
      next.mutable_machines()->Assign(options_.machines.begin(), options_.machines.end());
    }
    if (run_) {
      run_->fill(next);
    }
    if (!options_.machines.empty()) {  // it has a log of its own
      print_violations(next.counters_delta());
    }
    last_report_ = next.stage() == wire::done;
    unanswered_ = outgoing_.seal(next.SerializeAsString());
    send();
  }

  void send() {
    connection_.send({.verb = "POST", .target = exchange_path, .body = unanswered_},
                     [this, sent_ms = loop_.wall_ms()](const http::client_response& response) {
                       answered(response, sent_ms);
                     });
  }

  void answered(const http::client_response& response, millis sent_ms) {
    const millis received_ms = loop_.wall_ms();
    const std::optional<std::string> opened = incoming_.open(response.body);
    if (wire::reply reply;
        opened && reply.ParseFromString(*opened) && reply.worker() == id_ && reply.serial() == serial_) {
      coordinator_clock_.sample(sent_ms, reply.now_ms(), received_ms);
      give_up_ms_ = loop_.now_ms() + timeout_ms;
      handle_reply(reply);
    } else if (response.status == 401) {
      done_("the coordinator has another cluster's keys; give both the same cluster file");
    } else if (loop_.now_ms() > give_up_ms_) {
      done_(fmt::format("no coordinator answers at {}: {}", options_.coordinator, response.error));
    } else {
      timer_.once(report_period_ms, [this] { send(); });
    }
  }

  void handle_reply(const wire::reply& reply) {
    if (!reply.refusal().empty() || last_report_) {
      done_(reply.refusal());
      return;
    }
    if (!run_ && reply.has_plan()) {
      run_ = std::make_unique<worker_run>(loop_, options_, reply.plan(), coordinator_clock_);
      while (parent_.matches_.size() <= reply.plan().other_matches()) {
        parent_.start(static_cast<std::uint32_t>(parent_.matches_.size()));
      }
    }
    if (run_) {
      run_->handle_reply(reply);
      updates_seen_ += static_cast<std::uint32_t>(reply.update_size());
    }
    timer_.once(report_period_ms, [this] { report(); });
  }

  worker& parent_;
  io::loop& loop_;
  const worker_options& options_;
  std::function<void(const std::string&)> done_;
  message_cipher outgoing_;
  message_cipher incoming_;
  http::http_connection connection_;
  util::timer timer_;
  clock_offset coordinator_clock_;
  std::unique_ptr<worker_run> run_;
  std::string unanswered_;
  std::string host_ = host_name();
  std::uint64_t id_ = util::random_u64();
  std::uint64_t serial_ = 0;
  std::uint32_t updates_seen_ = 0;
  millis give_up_ms_;
  std::uint32_t match_index_;
  bool last_report_ = false;
};

worker::worker(io::loop& owner, worker_options options, std::function<void(const std::string&)> done)
    : loop_(owner), options_(std::move(options)), done_(std::move(done)) {
  start(0);
}

void worker::start(std::uint32_t match_index) {
  matches_.push_back(std::make_unique<match_worker>(*this, match_index, [this](const std::string& error) {
    if ((++finished_ == matches_.size() || !error.empty()) && done_) {
      std::exchange(done_, nullptr)(error);
    }
  }));
}

worker::~worker() = default;

}  // namespace touchline::rehearsal
