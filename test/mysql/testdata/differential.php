<?php
// Answers each line "SESSION KIND SLOT HEX" of differential_test.go with one line. The arguments are the address and the password.
[$host, $port] = explode(":", $argv[1]);
$connections = $statements = [];

function formatRows($result): string {
    return $result ? json_encode(array_map(fn($row) => array_map(fn($value) => $value === null ? null : bin2hex("$value"), $row), $result->fetch_all())) : "";
}

function runQuery(mysqli $connection, string $text): string {
    // A closed connection causes a warning besides the exception.
    @$connection->multi_query($text);
    $output = "";
    do {
        $output .= formatRows($connection->store_result()) . " $connection->affected_rows $connection->insert_id $connection->warning_count;";
    } while ($connection->more_results() && $connection->next_result());
    return $output;
}

while ($line = fgets(STDIN)) {
    [$name, $kind, $slot, $text] = explode(" ", rtrim($line, "\n"));
    [$text, $connection, $statement] = [hex2bin($text), $connections[$name] ?? null, $statements[$name][$slot] ?? null];
    try {
        switch ($kind) {
        case "connect":
            $statements[$name] = [];
            $connection = $connections[$name] = mysqli_init();
            $connection->real_connect($host, $name, $argv[2], $name, (int) $port, null, $text === "tls" ? MYSQLI_CLIENT_SSL | MYSQLI_CLIENT_SSL_DONT_VERIFY_SERVER_CERT : 0);
            echo $connection->character_set_name(), " ", $connection->server_info;
            break;
        case "query":
            echo runQuery($connection, $text);
            break;
        case "escape":
            echo runQuery($connection, "SELECT '" . $connection->real_escape_string($text) . "'");
            break;
        case "prepare":
            $statements[$name][$slot] = null;
            $statements[$name][$slot] = $connection->prepare($text);
            break;
        case "execute":
            echo $statement?->execute([$text]) ? formatRows($statement->get_result()) . " $statement->affected_rows" : "";
            break;
        case "ping":
            $connection->ping();
        }
    } catch (mysqli_sql_exception $error) {
        echo "error ", $error->getCode();
    }
    echo "\n";
}
