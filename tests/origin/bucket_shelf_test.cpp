// What a bucket's answers are taken to mean.
#include "origin/archive/bucket_shelf.h"

#include <gmock/gmock.h>

#include <deque>
#include <future>

#include "http/http_server.h"
#include "support/io_harness.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::origin {
namespace {

using ::testing::HasSubstr;

class ScriptedBucket : public ::testing::Test {
 protected:
  ScriptedBucket() {
    cluster::archive_settings settings;
    settings.url = fmt::format("http://127.0.0.1:{}/replays", server.port());
    settings.region = "eu-west-1";
    settings.credentials_file = key_file;
    util::write_file(key_file, "KEY:secret\n");
    bucket = open_bucket(settings, "cluster");
  }

  /// The last answer is repeated.
  void answer(const http::request& request, const http::response_handle& reply) {
    authorization = request.header("authorization");
    if (answers.empty()) {
      unanswered.push_back(reply);
      return;
    }
    reply.json(answers.front().first, answers.front().second);
    if (answers.size() > 1) {
      answers.pop_front();
    }
  }

  std::string failure_of(const std::function<void()>& job) {
    auto error = std::async(std::launch::async, [&] { return error_of(job); });
    while (error.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      harness::run_for(loop, 5);
    }
    return error.get();
  }
  std::string put() {
    return failure_of([this] { bucket->put({}, "video"); });
  }

  io::loop loop;
  http::http_server server{loop, {.listen = "127.0.0.1:0"}, std::bind_front(&ScriptedBucket::answer, this)};
  testing::scratch_folder folder;
  std::filesystem::path key_file = folder.path() / "archive.txt";
  std::deque<std::pair<int, std::string>> answers{{200, ""}};
  std::vector<http::response_handle> unanswered;
  std::string authorization;
  std::shared_ptr<const shelf> bucket;
};

TEST_F(ScriptedBucket, ARedirectIsNotStored) {
  answers = {{301, "<Error><Code>PermanentRedirect</Code></Error>"}};
  EXPECT_THAT(put(), HasSubstr("301 PermanentRedirect"));
}

TEST_F(ScriptedBucket, NoReadWaitsForOneThatHasGoneSilent) {
  const auto get = [this] { static_cast<void>(bucket->get({})); };
  answers = {};
  EXPECT_NE(failure_of(get), "");
  EXPECT_THAT(failure_of(get), HasSubstr("stopped answering"));
  EXPECT_EQ(unanswered.size(), 1);
  answers = {{200, ""}};
  EXPECT_EQ(put(), "");
  EXPECT_EQ(failure_of(get), "");
}

TEST_F(ScriptedBucket, APassingRefusalIsRepeated) {
  answers = {{503, ""}, {307, ""}, {200, ""}, {403, ""}};
  EXPECT_EQ(put(), "");
  EXPECT_EQ(answers.size(), 1);
}

TEST_F(ScriptedBucket, AMissingObjectIsToldFromAMissingBucket) {
  answers = {{404, "<Error><Code>NoSuchKey</Code></Error>"},
             {404, "<Error><Code>NoSuchBucket</Code></Error>"}};
  const auto get = [this] { EXPECT_EQ(bucket->get({}), nullptr); };
  EXPECT_EQ(failure_of(get), "");
  EXPECT_THAT(failure_of(get), HasSubstr("NoSuchBucket"));
  answers = {{404, "404 page not found"}};
  EXPECT_THAT(failure_of(get), HasSubstr("404"));
}

TEST_F(ScriptedBucket, AKeyIsUnderstoodOrItsFileIsNamed) {
  util::write_file(key_file, "\xEF\xBB\xBFKEY : a long secret\r\n");
  EXPECT_EQ(put(), "");
  EXPECT_THAT(authorization, HasSubstr("Credential=KEY/"));
  for (const char* text : {"", "KEY", "KEY:", "[default]\naws_access_key_id = KEY"}) {
    util::write_file(key_file, text);
    EXPECT_THAT(put(), HasSubstr("archive.txt")) << text;
  }
}

}  // namespace
}  // namespace touchline::origin
