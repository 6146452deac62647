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
    targets.push_back(fmt::format("{}?{}", request.path, request.query));
    if (answers.empty()) {
      unanswered.push_back(reply);
      return;
    }
    const auto& [status, body] = answers.front();
    reply.respond({.status = status, .headers = status == 307 ? location : "", .body = body});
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
  std::vector<std::string> targets;
  std::string location;  // the header of a 307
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

TEST_F(ScriptedBucket, AnUploadThatTimedOutIsRepeatedButNoOtherBadRequest) {
  answers = {{400, "<Error><Code>RequestTimeout</Code></Error>"},
             {400, "<Error><Code>BadDigest</Code></Error>"},
             {200, ""}};
  EXPECT_THAT(put(), HasSubstr("BadDigest"));
}

TEST_F(ScriptedBucket, ATemporaryRedirectIsFollowedButNotToAnotherServerInTheClear) {
  answers = {{307, ""}, {200, ""}};
  location = fmt::format("Location: http://127.0.0.1:{}/moved/object?rk=1\r\n", server.port());
  EXPECT_EQ(put(), "");
  EXPECT_EQ(targets.back(), "/moved/object?rk=1");
  EXPECT_THAT(authorization, HasSubstr("Credential=KEY/"));

  answers = {{307, ""}, {200, ""}};
  location = fmt::format("Location: http://localhost:{}/moved/object?rk=1\r\n", server.port());
  EXPECT_EQ(put(), "");
  EXPECT_EQ(targets.back(), targets.front());
}

std::string listing_page(const std::string& token, const std::string& contents = "") {
  return fmt::format(
      "<ListBucketResult><IsTruncated>{}</IsTruncated><NextContinuationToken>{}</NextContinuationToken>{}"
      "</ListBucketResult>",
      !token.empty(), token, contents);
}

TEST_F(ScriptedBucket, AListingGoesOnByItsTokenPastEmptyPages) {
  answers = {{200, listing_page("1ue/+G=")},
             {200, listing_page("next")},
             {200, listing_page("", "<Contents><Key>cluster/0/000000000/ab</Key><Size>5</Size></Contents>")},
             {204, ""}};
  EXPECT_EQ(failure_of([this] { bucket->erase_pages({}, all_pages); }), "");
  ASSERT_EQ(targets.size(), 4);
  EXPECT_EQ(targets[1], "/replays/?continuation-token=1ue%2F%2BG%3D&list-type=2&prefix=cluster%2F0%2F");
  EXPECT_EQ(targets[3], "/replays/cluster/0/000000000/ab?");
}

TEST_F(ScriptedBucket, AListingThatGoesRoundInCirclesFails) {
  answers = {{200, listing_page("a")}, {200, listing_page("b")}, {200, listing_page("a")}};
  EXPECT_THAT(failure_of([this] { static_cast<void>(bucket->list({})); }), HasSubstr("does not list"));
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
